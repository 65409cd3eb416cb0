package lantern

import (
	"maps"
	"sync"
)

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

// leave lets another socket's word of a home stand again.
func (s *statuses) leave(from *session, home string) {
	var news *Status
	s.mu.Lock()
	own, had := s.heard[from][home]
	delete(s.heard[from], home)
	for _, homes := range s.heard {
		if other, ok := homes[home]; had && ok && other.State != own.State {
			news = &other
		}
	}
	s.mu.Unlock()
	if news != nil {
		s.report(*news)
	}
}

// withdraw forgets a socket that has ended. If it is still needed, its homes are cut off.
func (s *statuses) withdraw(ended *session, isNeeded bool) {
	s.mu.Lock()
	homes := maps.Clone(s.heard[ended])
	s.mu.Unlock()
	for home := range homes {
		if isNeeded {
			s.report(Status{Home: home, State: "cut_off"})
		} else {
			s.leave(ended, home)
		}
	}
	s.mu.Lock()
	delete(s.heard, ended)
	s.mu.Unlock()
}
