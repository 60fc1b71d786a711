package snapshot

// Voucher is a Rank that can answer client/c/session/vouch.c.
type Voucher interface {
	// Vouch calls byLeader only if the run is shown to be the current one at some time after this call.
	// It calls byStore only if the store has also shown that no later allocation had begun.
	Vouch(byLeader, byStore func())
}

// vouch gives the rank its own time of asking back, so that a late answer buys it nothing.
func (s *session) vouch(asked uint64) {
	if rank, ok := s.rank.(Voucher); ok {
		answer := func(byStore uint64) func() {
			return func() { send(s.side, message{kind: kindVouch, arg: [4]uint64{asked, byStore}}) }
		}
		rank.Vouch(answer(0), answer(asked))
	}
}
