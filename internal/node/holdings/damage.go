package holdings

import (
	"slices"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
)

// ReportDamage tells the leader of a bad copy on a node, or with no name in the store.
func (set *Set) ReportDamage(id uint64, node string, cause error) {
	set.Lock()
	defer set.Unlock()
	if node == set.Name {
		set.all[id].distrust()
	}
	if set.isReported(id, node) {
		return
	}
	set.damageCount++
	set.damage = append(set.damage, &pb.Damage{Serial: set.damageCount, Bundle: id, Node: node, Detail: board.Text(cause)})
	set.Log.Warn("found a damaged copy", "bundle", Name(id), "holder", node, "error", cause)
	set.damageNews.Fire()
	set.Notify()
}

// Mended says that this node's copy of a bundle is known to be good.
func (set *Set) Mended(id uint64) {
	set.Lock()
	defer set.Unlock()
	set.damage = slices.DeleteFunc(set.damage, func(d *pb.Damage) bool { return d.Bundle == id && d.Node == set.Name })
	set.damageNews.Fire()
}

// markFiles keeps the disk's marks in step with the reports, until the agent ends.
func (set *Set) markFiles() {
	for {
		news, ended := set.damageNews.Wait(), set.Life.Err() != nil
		for _, h := range set.files() {
			set.Lock()
			current, damaged := set.all[h.Index.ID] == h, set.isReported(h.Index.ID, set.Name)
			set.Unlock()
			if current {
				_ = h.File.Mark(damaged) // the next round tries again
			}
		}
		if ended {
			return
		}
		select {
		case <-news:
		case <-tick.Chore(tick.Chores, tick.RareChores):
		case <-set.Life.Done():
		}
	}
}

func (set *Set) isReported(id uint64, node string) bool {
	return slices.ContainsFunc(set.damage, func(d *pb.Damage) bool { return d.Bundle == id && d.Node == node })
}

// forgetSeen ends the reports that the leader has seen. That of a copy here lasts as long as the damage does,
// because a new leader would otherwise count the copy as good.
func (set *Set) forgetSeen() {
	set.damage = slices.DeleteFunc(set.damage, func(d *pb.Damage) bool {
		return d.Serial <= set.Orders.DamageSeen && (d.Node != set.Name || !set.Has(d.Bundle))
	})
}
