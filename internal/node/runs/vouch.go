package runs

import "time"

// question is a rank's, of whether its run is still the current one.
type question struct {
	number uint64
	yes    func() // nil once it is answered
}

// questions are a rank's, since the store may take far longer to answer than the leader.
type questions struct{ leader, store question }

// Vouch implements snapshot.Voucher. While a rank's question is open it gets no other, or a slow leader would answer none.
func (k *rank) Vouch(byLeader, byStore func()) {
	k.host.Lock()
	defer k.host.Unlock()
	if k.questions.leader.yes != nil {
		return
	}
	// Above those of an agent that had this node's name before.
	k.run.question = max(k.run.question+1, uint64(time.Now().UnixNano()))
	k.questions.leader = question{k.run.question, byLeader}
	if k.questions.store.yes == nil {
		k.questions.store = question{k.run.question, byStore}
	}
	k.host.Notify()
}

// answerQuestions takes an answer for all that were asked before its own.
func (r *run) answerQuestions() {
	for _, k := range r.ranks {
		k.questions.leader.answer(r.orders.Vouched, r.question)
		k.questions.store.answer(r.orders.VouchedByStore, r.question)
	}
}

func (q *question) answer(answered, asked uint64) {
	if q.yes != nil && q.number <= answered && answered <= asked {
		go q.yes()
		q.yes = nil
	}
}
