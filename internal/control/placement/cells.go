package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The cells are stored nowhere but in the configs: a node stays in the cell in which it shares partitions with a cellmate. So
// every node derives the same cells from the directory, and only a node that shares nothing changes its cell. See journal/designs/cells.md.

// cellSize is the largest number of nodes in a cell.
const cellSize = routing.CopyCount

// CountCellSource records that a config lists the node in cell, together with another source of that cell.
func (n *Node) CountCellSource(cell routing.CellID) {
	if n.cellSourceCounts == nil {
		n.cellSourceCounts = map[routing.CellID]int{}
	}
	n.cellSourceCounts[cell]++
}

// findMainCell returns the cell with the most calls of CountCellSource and their number, or zeros.
func (n *Node) findMainCell() (mainCell routing.CellID, maxCount int) {
	for cell, count := range n.cellSourceCounts {
		if count > maxCount || count == maxCount && cell < mainCell {
			mainCell, maxCount = cell, count
		}
	}
	return mainCell, maxCount
}

// AssignCells sets the Cell of each of nodes, which are ordered by ID. The members of a cell are in distinct zones or, in a
// cluster of one zone, on distinct hosts. Nodes without a cellmate fill the vacancies of cells first, and then form new cells.
func AssignCells(nodes []*Node) {
	assignment := cellAssignment{getDomain: chooseFailureDomain(nodes), members: map[routing.CellID][]*Node{}}
	for _, node := range nodes {
		node.Cell = 0
	}
	assignment.keepUsedCells(nodes)
	// While the first buckets are created, each node knows other configs. All then complete the cells of an empty cluster.
	for index, group := range assignment.groupNodes(nodes) {
		if cell := routing.CellID(index + 1); len(assignment.members[cell]) > 0 || len(listUnassigned(group)) == cellSize {
			assignment.fillVacancies(cell, group)
		}
	}
	unassigned := listUnassigned(nodes)
	for _, cell := range slices.Sorted(maps.Keys(assignment.members)) {
		assignment.fillVacancies(cell, unassigned)
	}
	cell := routing.CellID(1)
	for _, group := range assignment.groupNodes(listUnassigned(unassigned)) {
		for len(assignment.members[cell]) > 0 {
			cell++
		}
		assignment.fillVacancies(cell, group)
	}
}

// MapCells returns the Cell of each of nodes.
func MapCells(nodes []*Node) map[routing.NodeID]routing.CellID {
	cells := make(map[routing.NodeID]routing.CellID, len(nodes))
	for _, node := range nodes {
		cells[node.NodeID] = node.Cell
	}
	return cells
}

func listUnassigned(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node.Cell != 0 })
}

// chooseFailureDomain returns the function that names a node's zone, or else host, or else the node: the first in which nodes differ.
func chooseFailureDomain(nodes []*Node) func(*Node) string {
	for _, getDomain := range []func(*Node) string{
		func(node *Node) string { return node.Zone },
		func(node *Node) string { return node.GetLocation().Host },
	} {
		if slices.ContainsFunc(nodes, func(node *Node) bool { return getDomain(node) != getDomain(nodes[0]) }) {
			return getDomain
		}
	}
	return func(node *Node) string { return string(node.NodeID) }
}

type cellAssignment struct {
	getDomain func(*Node) string
	members   map[routing.CellID][]*Node
}

// addMember adds node to cell, unless that is full or has a member in the same failure domain.
func (a cellAssignment) addMember(cell routing.CellID, node *Node) {
	members := a.members[cell]
	if len(members) < cellSize && !slices.ContainsFunc(members, func(member *Node) bool { return a.getDomain(member) == a.getDomain(node) }) {
		node.Cell, a.members[cell] = cell, append(members, node)
	}
}

// keepUsedCells puts each node into its main cell, if a cellmate remains there. Where nodes conflict, the one with more sources stays.
func (a cellAssignment) keepUsedCells(nodes []*Node) {
	cells, counts := map[*Node]routing.CellID{}, map[*Node]int{}
	for _, node := range nodes {
		cells[node], counts[node] = node.findMainCell()
	}
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(left, right *Node) int { return cmp.Compare(counts[right], counts[left]) }) {
		if cells[node] != 0 {
			a.addMember(cells[node], node)
		}
	}
	for cell, members := range a.members {
		if len(members) == 1 {
			members[0].Cell = 0
			delete(a.members, cell)
		}
	}
}

// fillVacancies adds those of candidates that fit and have no cell to cell.
func (a cellAssignment) fillVacancies(cell routing.CellID, candidates []*Node) {
	for _, node := range candidates {
		if len(a.members[cell]) == cellSize {
			return
		} else if node.Cell == 0 {
			a.addMember(cell, node)
		}
	}
}

// groupNodes divides nodes into groups that could be cells. Each takes a node from the domains with the most remaining nodes, which
// leaves the fewest nodes without a cellmate.
func (a cellAssignment) groupNodes(nodes []*Node) (groups [][]*Node) {
	byDomain := map[string][]*Node{}
	for _, node := range nodes {
		byDomain[a.getDomain(node)] = append(byDomain[a.getDomain(node)], node)
	}
	var domains [][]*Node
	for _, name := range slices.Sorted(maps.Keys(byDomain)) {
		domains = append(domains, byDomain[name])
	}
	for len(domains) > 0 {
		slices.SortStableFunc(domains, func(left, right []*Node) int { return cmp.Compare(len(right), len(left)) })
		group := make([]*Node, min(len(domains), cellSize))
		for index := range group {
			group[index], domains[index] = domains[index][0], domains[index][1:]
		}
		groups, domains = append(groups, group), slices.DeleteFunc(domains, func(remaining []*Node) bool { return len(remaining) == 0 })
	}
	return groups
}
