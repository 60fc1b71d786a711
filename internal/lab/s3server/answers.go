package s3server

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/served"
)

// refusal is an error as S3 gives it.
type refusal struct {
	status        int
	Code, Message string
}

func (r refusal) Error() string { return r.Message }

var (
	errNoBucket = refusal{http.StatusNotFound, "NoSuchBucket", "the test store has only the bucket " + served.Bucket + ", and that only while its directory is there"}
	errNoKey    = refusal{http.StatusNotFound, "NoSuchKey", "there is no such key"}
	errNoUpload = refusal{http.StatusNotFound, "NoSuchUpload", "there is no such upload"}
	errUnmet    = refusal{http.StatusPreconditionFailed, "PreconditionFailed", "the request's condition does not hold"}
	errMoved    = refusal{http.StatusServiceUnavailable, "SlowDown", "the object has just been replaced"}
)

func badRequest(why string) error { return refusal{http.StatusBadRequest, "InvalidRequest", why} }

func refusalFor(err error) refusal {
	if known, ok := errors.AsType[refusal](err); ok {
		return known
	}
	switch {
	case errcode.CodeOf(err) == errcode.NoRoom, vfs.Classify(err) == vfs.Full:
		return refusal{http.StatusInsufficientStorage, "QuotaExceeded", err.Error()}
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
		return refusal{http.StatusForbidden, "AccessDenied", err.Error()}
	}
	return refusal{http.StatusInternalServerError, "InternalError", err.Error()}
}

func (x exchange) refuse(err error) {
	// Closing on a client that still sends would reset the connection and lose
	// the answer. So send it whole, and read on until the client hangs up.
	control, why := http.NewResponseController(x.w), refusalFor(err)
	_ = control.EnableFullDuplex()
	_ = x.send(why.status, "Error", why)
	_ = control.Flush()
	_, _ = io.Copy(io.Discard, x.Body)
}

// reply sends fields as the XML element of that name.
func (x exchange) reply(element string, fields any) error {
	return x.send(http.StatusOK, element, fields)
}

func (x exchange) send(status int, element string, fields any) error {
	text, err := marshal(element, fields)
	if err != nil {
		return err
	}
	x.w.Header().Set("Content-Type", "application/xml")
	x.w.Header().Set("Content-Length", strconv.Itoa(text.Len()))
	x.w.WriteHeader(status)
	_, _ = text.WriteTo(x.w) // a client that has gone needs no answer
	return nil
}

func marshal(element string, fields any) (*bytes.Buffer, error) {
	text := bytes.NewBufferString(xml.Header)
	return text, xml.NewEncoder(text).EncodeElement(fields, xml.StartElement{Name: xml.Name{Local: element}})
}

// mostXML holds a list of 10,000 parts, or of 1,000 keys.
const mostXML = 4 << 20

func (x exchange) decode(fields any) error {
	if err := xml.NewDecoder(io.LimitReader(x.Body, mostXML)).Decode(fields); err != nil {
		return refusal{http.StatusBadRequest, "MalformedXML", err.Error()}
	}
	return nil
}
