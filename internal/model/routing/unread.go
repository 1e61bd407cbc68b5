package routing

import "slices"

// inheritUnread returns c, which must not be chosen yet, and whose sources have synced from those of origin. If one of those is unread,
// any of the sources of c may alone have imported its interrupted write.
func (c *Config) inheritUnread(origin *Config) *Config {
	if origin.SelectUnread() != 0 {
		c.Sources = slices.Clone(c.Sources)
		c.MarkUnread(c.GetAllSources())
	}
	return c
}
