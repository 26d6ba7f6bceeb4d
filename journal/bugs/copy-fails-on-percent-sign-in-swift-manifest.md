# `copy` failed on a bare percent sign in a Swift manifest

**Found by** a tester (a model). Swift served an object with `X-Object-Manifest: seg/50%%20a/`, but its copy failed with advice to wait for the replicators.

**Cause.** `url.PathUnescape` rejects the whole value, so the command listed the undecoded prefix. Swift decodes each valid escape.

**Fix.** The command does the same. **Test.** `TestGuides/swift-percent`.
