package httpconn

// CloseAllConnections closes the socket of every accepted connection, including those with a request in progress.
func (l *Listener) CloseAllConnections() {
	for _, connection := range l.connections.listMembers() {
		_ = connection.socket.Close() // It fails only if the server has closed it meanwhile.
	}
}
