package lantern

import (
	"slices"
	"testing"
)

func TestTheStatusIsLiveAgainOnceAReplayingReaderHasLeft(t *testing.T) {
	var states []string
	all := newStatuses(func(status Status) { states = append(states, status.State) })
	first, second := &session{}, &session{}

	all.hear(first, Status{Home: "lisbon", State: "live"})
	all.hear(second, Status{Home: "lisbon", State: "lagging"})
	all.withdraw(second, false)
	all.withdraw(first, true)

	if want := []string{"live", "lagging", "live", "cut_off"}; !slices.Equal(states, want) {
		t.Errorf("heard %v, not %v", states, want)
	}
}
