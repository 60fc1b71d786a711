package data_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halyard.example/kedge/internal/launch/local"
)

// BenchmarkCommands times each command on fresh random data, beside a synced copy
// of the same files. Each iteration has a new cluster of 4 nodes.
func BenchmarkCommands(b *testing.B) {
	for _, input := range []struct {
		name         string
		files, bytes int
	}{{"4x4KiB", 1, 4 << 10}, {"2000x4KiB", 500, 4 << 10}, {"4x128MiB", 1, 128 << 20}} {
		b.Run(input.name, func(b *testing.B) {
			took := map[string][]float64{}
			for b.Loop() {
				u := newUser(b, local.Config{PlainStore: true, Memory: "2GiB"})
				for i := range 4 * input.files {
					u.random(fmt.Sprintf("in/%d/%d", i%4, i), input.bytes)
				}
				u.run("find in -type f -exec sync {} +")
				for _, step := range [][2]string{
					{"cp", "cp -r --reflink=never in copy; find copy -exec sync {} +"},
					{"import", "kedge import --step 1 --file d=in/%d"},
					{"export", "kedge export out"},
					{"stream", "kedge export --rank 0 --region d/0 - | cmp - in/0/0"},
					{"", "diff -r in/3 out/rank3/files/d; rm -r out copy; kedge reset --yes"},
					{"save", "kedge files save --after 0 in"},
					{"", "kedge drain --wait"},
					{"restore", "kedge files restore back"},
					{"", `diff -r in back; kedge local down; rm -r in back "$KEDGE_LOCAL_DIR"/*`},
				} {
					began := time.Now()
					u.run(step[1])
					took[step[0]] = append(took[step[0]], time.Since(began).Seconds())
				}
			}
			delete(took, "")
			b.ReportMetric(0, "ns/op")
			for name, seconds := range took {
				b.ReportMetric(slices.Min(seconds), name+"-best-s")
				b.ReportMetric(slices.Max(seconds), name+"-worst-s")
			}
		})
	}
}
