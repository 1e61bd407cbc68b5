// Package rawio reads and writes non-blocking descriptors. A buffer must not be empty.
package rawio
