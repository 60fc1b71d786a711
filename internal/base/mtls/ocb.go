//go:build cgo && linux

package mtls

/*
#cgo LDFLAGS: -ldl
#cgo noescape ocb_open
#cgo nocallback ocb_open
#cgo noescape ocb_run
#cgo nocallback ocb_run
#include <dlfcn.h>
#include <stddef.h>
#include <stdint.h>

// From gcrypt.h, which clusters seldom install. The library's soname fixes them.
enum { AES128 = 7, MODE_OCB = 11, CTL_FINALIZE = 5 };
typedef unsigned (*with_bytes)(void *, const void *, size_t);
typedef unsigned (*transform)(void *, void *, size_t, const void *, size_t);

static struct {
  const char *(*check_version)(const char *);
  unsigned (*cipher_open)(void **, int, int, unsigned);
  unsigned (*cipher_ctl)(void *, int, void *, size_t);
  void (*cipher_close)(void *);
  with_bytes cipher_setkey, cipher_setiv, cipher_authenticate, cipher_gettag, cipher_checktag;
  transform cipher_encrypt, cipher_decrypt;
} gcry;

static int ocb_load(void) {
  void *library = dlopen("libgcrypt.so.20", RTLD_NOW);
#define FIND(name) (gcry.name = dlsym(library, "gcry_" #name))
  return library && FIND(check_version) && FIND(cipher_open) && FIND(cipher_ctl) && FIND(cipher_close) &&
         FIND(cipher_setkey) && FIND(cipher_setiv) && FIND(cipher_authenticate) && FIND(cipher_gettag) &&
         FIND(cipher_checktag) && FIND(cipher_encrypt) && FIND(cipher_decrypt) && gcry.check_version("1.8.0");
}

static void ocb_close(void *handle) { gcry.cipher_close(handle); }

static void *ocb_open(const uint8_t *key, size_t bytes) {
  void *handle;
  if (gcry.cipher_open(&handle, AES128, MODE_OCB, 0)) return NULL;
  if (!gcry.cipher_setkey(handle, key, bytes)) return handle;
  ocb_close(handle);
  return NULL;
}

static int ocb_run(void *handle, int encrypt, uint8_t *out, const uint8_t *in, size_t bytes, const uint8_t *nonce,
                   const uint8_t *extra, size_t extra_bytes, uint8_t *tag) {
  return !(gcry.cipher_setiv(handle, nonce, 12) ||
           (extra_bytes && gcry.cipher_authenticate(handle, extra, extra_bytes)) ||
           gcry.cipher_ctl(handle, CTL_FINALIZE, NULL, 0) ||
           (encrypt ? gcry.cipher_encrypt : gcry.cipher_decrypt)(handle, out, bytes, in, bytes) ||
           (encrypt ? gcry.cipher_gettag : gcry.cipher_checktag)(handle, tag, 16));
}
*/
import "C"

import (
	"crypto/cipher"
	"errors"
	"runtime"
	"slices"
	"sync"
	"unsafe"
)

// ocb is AES-128-OCB (RFC 7253) from the system's libgcrypt, which is four times as fast as Go's
// AES-GCM. The library is loaded at run time, so Kedge builds and runs without it. See journal/wire.md.
// It serves one call at a time.
type ocb struct{ handle unsafe.Pointer }

var loaded = sync.OnceValue(func() bool { return C.ocb_load() != 0 })

func newOCB(key []byte) (cipher.AEAD, error) {
	if !loaded() {
		return nil, errors.ErrUnsupported
	}
	o := &ocb{C.ocb_open(start(key), C.size_t(len(key)))}
	if o.handle == nil {
		return nil, errors.New("libgcrypt refuses AES-128-OCB")
	}
	runtime.AddCleanup(o, func(handle unsafe.Pointer) { C.ocb_close(handle) }, o.handle)
	return o, nil
}

func start(b []byte) *C.uint8_t { return (*C.uint8_t)(unsafe.SliceData(b)) }

func (*ocb) NonceSize() int { return nonceBytes }
func (*ocb) Overhead() int  { return tagBytes }

func (o *ocb) run(encrypt C.int, out, in, nonce, extra, tag []byte) bool {
	defer runtime.KeepAlive(o)
	return C.ocb_run(o.handle, encrypt, start(out), start(in), C.size_t(len(in)), start(nonce[:nonceBytes]),
		start(extra), C.size_t(len(extra)), start(tag)) != 0
}

func (o *ocb) Seal(dst, nonce, text, extra []byte) []byte {
	from, to := len(dst), len(dst)+len(text)
	dst = slices.Grow(dst, len(text)+tagBytes)[:to+tagBytes]
	if !o.run(1, dst[from:to], text, nonce, extra, dst[to:]) {
		panic("mtls: libgcrypt cannot encrypt with a key that it took")
	}
	return dst
}

func (o *ocb) Open(dst, nonce, encrypted, extra []byte) ([]byte, error) {
	from, n := len(dst), len(encrypted)-tagBytes
	if n < 0 {
		return nil, errForged
	}
	dst = slices.Grow(dst, n)[:from+n]
	if !o.run(0, dst[from:], encrypted[:n], nonce, extra, encrypted[n:]) {
		clear(dst[from:])
		return nil, errForged
	}
	return dst, nil
}
