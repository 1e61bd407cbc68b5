package routing

import "strings"

// A split point is a stored key or the start of one. So a client that may know only the keys with a prefix gets configs
// whose other bounds are replaced. They route those keys as the originals do. The successive owners of the prefix's first
// key share one start there, and their versions form one sequence (R16).

// ClampToPrefix returns the routing key that is nearest to routingKey among those with prefix. The keys of a client with
// that prefix are then routed as before, and the route of any other key reveals no split point.
func (i Interval) ClampToPrefix(routingKey, prefix string) string {
	if i.IsHashed || strings.HasPrefix(routingKey, prefix) {
		return routingKey
	} else if routingKey < prefix {
		return prefix
	}
	return prefix + "\xff" // No valid key has this byte.
}

// ClipEnd returns the end of an interval for a client that may know only the keys with prefix.
func (i Interval) ClipEnd(end, prefix string) string {
	if i.IsHashed || strings.HasPrefix(end, prefix) {
		return end
	} else if end != "" && end < prefix {
		return prefix
	}
	return ""
}

// ClipToPrefix returns c without the split points that lack prefix. If c is no root and holds no key with prefix, the
// result is that of the child that it carries, or nil. c may be nil.
func (c *Config) ClipToPrefix(prefix string) *Config {
	if c == nil || prefix == "" || c.Interval.IsHashed || c.Interval.IsWhole() && c.Split == nil {
		return c
	}
	clipped, child := *c, c.GetCarriedChild().ClipToPrefix(prefix)
	clipped.Interval.End, clipped.Split, clipped.Parent = c.Interval.ClipEnd(c.Interval.End, prefix), nil, nil
	if start := c.Interval.Start; start > prefix && !strings.HasPrefix(start, prefix) {
		return nil
	} else if start != "" && clipped.Interval.End == prefix {
		return child
	} else if start != "" {
		clipped.Interval.Start = max(start, prefix)
	}
	if child != nil {
		clipped.Split = &Split{Step: SplitCommitted, Point: child.Interval.Start, ChildID: c.Split.ChildID, Child: child}
	}
	return &clipped
}
