package lantern

import "sync"

// statuses holds what each open socket last heard of each home.
type statuses struct {
	report func(Status)

	mu    sync.Mutex
	heard map[*session]map[string]Status
}

func newStatuses(report func(Status)) *statuses {
	return &statuses{report: report, heard: map[*session]map[string]Status{}}
}

func (s *statuses) hear(from *session, status Status) {
	s.mu.Lock()
	if s.heard[from] == nil {
		s.heard[from] = map[string]Status{}
	}
	s.heard[from][status.Home] = status
	s.mu.Unlock()
	s.report(status)
}

// If the socket that ended is no longer needed, the word of one that is still open stands again.
func (s *statuses) withdraw(ended *session, isNeeded bool) {
	news := map[string]Status{}
	s.mu.Lock()
	for home, own := range s.heard[ended] {
		for _, homes := range s.heard {
			if other, ok := homes[home]; ok && other.State != own.State {
				news[home] = other
			}
		}
		if isNeeded {
			news[home] = Status{Home: home, State: "cut_off"}
		}
	}
	delete(s.heard, ended)
	s.mu.Unlock()
	for _, status := range news {
		s.report(status)
	}
}
