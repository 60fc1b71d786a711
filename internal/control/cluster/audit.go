package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// auditSoon is for orders that check or replace a copy. Whatever has harmed that may have taken the records too.
func (r *records) auditSoon(tasks []*pb.Task) {
	if slices.ContainsFunc(tasks, func(t *pb.Task) bool { return t.Kind == pb.Task_CHECK || t.Kind == pb.Task_FETCH }) {
		signal(r.doubted)
	}
}

// audit finds the files that the disk has lost or damaged, as to a cleaner, and has them written again. They do not count as synced meanwhile.
func (r *records) audit(ctx context.Context) {
	if r.disk == nil {
		return
	}
	gone := func(key string, into proto.Message) bool {
		data, err := r.disk.Get(ctx, key)
		return err != nil || ledger.Decode(data, into) != nil
	}
	r.mu.Lock()
	synced := slices.DeleteFunc(slices.Collect(maps.Values(r.kept)), func(record *keptRecord) bool { return !record.synced })
	notices := r.notices
	r.mu.Unlock()
	lost := slices.DeleteFunc(synced, func(record *keptRecord) bool { return !gone(recordKey(record.id), &pb.Record{}) })
	noticesLost := notices.Len() > 0 && gone(noticesKey, &pb.Notices{})
	r.id.written = r.id.written && !gone(DiskKey, &pb.Member{})

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, record := range lost {
		record.synced = false
	}
	if noticesLost {
		r.notices, r.nextNotices = nil, cmp.Or(r.nextNotices, notices)
	}
	if len(lost) > 0 || noticesLost {
		signal(r.changed)
	}
}
