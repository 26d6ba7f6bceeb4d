# `safe-to-destroy` trusted a restored map

**Found by** a tester (a model), on real processes. The same mistake in `ok-to-stop` and `node list` was found by reading the code.

**Symptom.** A server was dead in a backup, returned, and got slots. After a restore, and before the servers had started, the command approved its destruction.

**Cause.** The checks approve a server that no assignment lists, and took the restored map for the current one.

**Fix.** While membership is paused they require what `control resume` does: every holder reports the version of the control plane's map.

**Cost.** With a holder down after a restore, both commands fail until `control resume --force`.

**Test.** `TestUnconfirmedRestoredMapApprovesNoServer`.
