package wire

// PhaseFenced is the Progress.Phase of a child source that a forced recovery has fenced (R14).
const PhaseFenced = "fenced"
