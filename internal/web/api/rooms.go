package api

import (
	"context"
	"net/http"

	"floodlight.example/floodlight/internal/web/gate"
)

// roleRooms has a room for each role, so that no crowd in one keeps another waiting.
type roleRooms [Metrics + 1]gate.Room

func newRoleRooms(places int) *roleRooms {
	rooms := new(roleRooms)
	for role := range rooms {
		rooms[role] = make(gate.Room, places)
	}
	return rooms
}

func (rooms *roleRooms) of(ctx context.Context) gate.Room { return rooms[visitOf(ctx).role] }

// inRoom reads the index in the room of the request's role, with the trusted keys as they are now.
func (s *server) inRoom(ctx context.Context, rooms *roleRooms, read func() error) error {
	if err := rooms.of(ctx).Enter(ctx); err != nil {
		return err
	}
	defer rooms.of(ctx).Leave()
	s.updateTrust()
	return read()
}

// withinOwn is within, for the room of each request's role.
func (s *server) withinOwn(rooms *roleRooms, handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return s.within(rooms.of(r.Context()), handle)(w, r)
	}
}

// unsentBytes is about the most that the answers to one role's guests may hold while they wait to be taken.
const unsentBytes = 64 << 20

// withBudgets bounds that. The page's files take no memory for each reader.
func withBudgets(next http.Handler) http.HandlerFunc {
	budgets := map[Role]*gate.Budget{Crew: gate.NewBudget(unsentBytes), Resident: gate.NewBudget(unsentBytes)}
	return func(w http.ResponseWriter, r *http.Request) {
		if budget := budgets[RoleOf(r)]; budget != nil && r.Method == http.MethodGet && !pageFile(r) {
			w = budget.Bound(w, r)
		}
		next.ServeHTTP(w, r)
	}
}
