// Package hugepage requests transparent huge pages, which many distributions grant only on request.
package hugepage

// Size is that of a huge page on the common processors.
const Size = 2 << 20
