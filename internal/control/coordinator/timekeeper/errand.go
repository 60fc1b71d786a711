package timekeeper

// ForErrand reports whether the last `kedge run` to be heard runs an operator's command.
func (k *Clock) ForErrand() bool { return k.launcher.GetErrand() }
