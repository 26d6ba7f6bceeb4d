package s3

import "net/http"

func (s *Server) deleteObject(r *request) error {
	if err := s.config.Store.Delete(r.getStoreKey()); err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}
