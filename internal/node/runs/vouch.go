package runs

import "time"

// question is a rank's, of whether its run is still the current one.
type question struct {
	number uint64
	yes    func() // nil once it is answered
}

// Vouch implements snapshot.Voucher. While a rank's question is open it gets no other, or a slow leader would answer none.
func (k *rank) Vouch(yes func()) {
	k.host.Lock()
	defer k.host.Unlock()
	if k.question.yes == nil {
		// Above those of an agent that had this node's name before.
		k.run.question = max(k.run.question+1, uint64(time.Now().UnixNano()))
		k.question = question{k.run.question, yes}
		k.host.Notify()
	}
}

// answerQuestions takes an answer for all that were asked before its own.
func (r *run) answerQuestions() {
	for _, k := range r.ranks {
		if q := &k.question; q.yes != nil && q.number <= r.orders.Vouched && r.orders.Vouched <= r.question {
			go q.yes()
			q.yes = nil
		}
	}
}
