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

func TestAlsoIfItsSocketStaysOpenForAnotherHome(t *testing.T) {
	var last Status
	shared := &subscriber{statuses: newStatuses(func(status Status) { last = status })}
	second := &session{
		conn: &connection{}, shared: shared,
		asked: map[string]*stream{"sydney/a": nil}, leaving: map[string]int{"lisbon/a": 1},
	}
	shared.statuses.hear(&session{}, Status{Home: "lisbon", State: "live"})
	shared.statuses.hear(second, Status{Home: "lisbon", State: "lagging"})

	second.unsubscribed("lisbon/a")

	if last.State != "live" {
		t.Errorf("the last status is %v", last)
	}
}
