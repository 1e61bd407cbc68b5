package signature

import "time"

// GetSignedAt returns the date of a signature in the headers, and zero for any other claim. The date of a URL or form
// does not show when its request was sent.
func (c *Claim) GetSignedAt() time.Time { return c.signedAt }
