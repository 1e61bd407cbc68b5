package s3

import (
	"context"
	"time"
)

// closeTimeout bounds the wait for canceled requests, which a disk may block.
const closeTimeout = 5 * time.Second

// Close closes the listener and all connections, cancels the requests in progress, and waits for their handlers.
func (s *Server) Close() {
	if listener := s.listener.Load(); listener != nil {
		listener.CloseAllConnections() // A client retries after a closed connection, but not after every error.
	}
	s.cancelRequests()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if err := s.Shutdown(ctx); ctx.Err() != nil {
		s.options.Logger.Warn("S3 requests were still in progress after their cancellation", "error", err)
	}
}
