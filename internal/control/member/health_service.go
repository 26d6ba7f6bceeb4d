package member

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"ecstore/internal/control"
	"ecstore/internal/control/operator"
)

// serveHealth answers a HealthQuery while the member leads.
func (s *Server) serveHealth(w http.ResponseWriter, request *http.Request) {
	var query operator.HealthQuery
	if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, control.MaxValueSize)).Decode(&query); err != nil {
		http.Error(w, "decode the health query: "+err.Error(), http.StatusBadRequest)
		return
	}
	monitor := s.monitor.Load()
	if monitor == nil {
		http.Error(w, operator.ErrNotLeader.Error(), http.StatusMisdirectedRequest)
		return
	}
	answer, err := s.answerHealthQuery(request.Context(), monitor.prober, query)
	switch {
	case s.monitor.Load() != monitor:
		// The end of the leadership has failed the probes.
		http.Error(w, operator.ErrNotLeader.Error(), http.StatusMisdirectedRequest)
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		io.WriteString(w, control.EncodeJSON(answer))
	}
}

// answerHealthQuery uses a network client, because the one inside the process reaches no other member.
func (s *Server) answerHealthQuery(ctx context.Context, prober *operator.Prober, query operator.HealthQuery) (*operator.HealthAnswer, error) {
	operator, err := operator.New(control.Access{Endpoints: []string{s.address}, TLS: s.credentials.NewClientTLSConfig()})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	return operator.AnswerHealthQuery(ctx, prober, query)
}
