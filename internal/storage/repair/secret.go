package repair

import "context"

// CheckSecret is coordinator.Cluster.CheckSecret over the connections of s.
func (s *Service) CheckSecret(ctx context.Context) error { return s.cluster.CheckSecret(ctx) }
