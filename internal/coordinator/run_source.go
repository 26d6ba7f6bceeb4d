package coordinator

// MayAvoidRun reports whether ten windows from other servers may replace one from n. That is the price of avoiding a whole copy too.
func (n *Node) MayAvoidRun() bool {
	return n.hasCondition(conditionDown) || n.cluster.mayAvoidCopy(n, getUptime())
}
