package routing

// CellID names a cell: up to three nodes in distinct failure domains that exchange most of their messages with each other.
// It is 0 for a node without a cell. Cells guide placement and routing only, so a wrong CellID costs speed and nothing else.
type CellID uint32

// SelectCellSources returns the sources that serve clients and share their cell with another such source. Clients prefer
// them, and they form the usual quorum.
func (c *Config) SelectCellSources() Set {
	return c.SelectCellmates(c.SelectSources((*Source).ServesClients))
}

// SelectCellmates returns the sources in set that share their cell with another source in set.
func (c *Config) SelectCellmates(set Set) (cellmates Set) {
	for index := range set.All() {
		for other := range (set &^ NewSet(index)).All() {
			if cell := c.Sources[index].Cell; cell != 0 && cell == c.Sources[other].Cell {
				cellmates |= NewSet(index)
			}
		}
	}
	return cellmates
}

// SelectOtherCells returns the sources that are neither in set nor in the cell of a source in set.
func (c *Config) SelectOtherCells(set Set) (others Set) {
	for index := range (c.GetAllSources() &^ set).All() {
		if !c.SelectCellmates(set | NewSet(index)).Contains(index) {
			others |= NewSet(index)
		}
	}
	return others
}

// SetCells sets the Cell of each source whose node is in cells. c must not have been proposed. The system bucket has no cells.
func (c *Config) SetCells(cells map[NodeID]CellID) {
	for index := range c.Sources {
		if cell, isFound := cells[c.Sources[index].NodeID]; c.PartitionID == SystemBucketID {
			c.Sources[index].Cell = 0
		} else if isFound {
			c.Sources[index].Cell = cell
		}
	}
}
