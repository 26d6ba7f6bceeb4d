// Package mutation lets a test disable one named rule of the production code, to show that some
// check depends on the rule.
//
// Code names a rule with a string literal at each point where it applies it:
//
//	if isExpired && !mutation.IsDisabled("expired changes are refused") {
//
// A directive in the doc comment of a test, in any package, names a rule without which it fails:
//
//	//mutation:requires expired changes are refused
//	func TestTagUpdateArrivesAfterReclaim(t *testing.T) {
//
// A rule that no directive names must make a seed of the simulator fail.
package mutation

// Variable is the environment variable that names the disabled rule in a build with the tag
// "mutation". Other builds ignore it.
const Variable = "ECSTORE_DISABLED_RULE"
