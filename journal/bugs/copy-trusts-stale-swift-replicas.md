# `copy` took old metadata and old segments from Swift

**Found by** a tester (a model), with one of four object servers of a real Swift down during the changes.

| How it showed | Cause | Fix and cost | Test under `TestGuides` |
|---|---|---|---|
| The final run reverted the metadata of 12 of 100 objects, and exited with 0 | `X-Newest` does not distinguish replicas that differ only by a POST | The listing has the time of the last POST, and an older answer is requested again. A key outside the latest two pages, as in the second pass of `--delete`, costs one listing request | `swift-metadata` |
| A dynamic large object had 10 old segments of 30, and later runs counted it as unchanged | Swift takes its ETag from the listing of the segments, and reads each from any replica | Each segment is verified against that listing before its last bytes are sent. Such an object can fail until the replicator has run | `swift-segments` |
| By reading Swift's source: a dynamic large object is copied as empty | Swift lists its segments from any replica, also from an empty one | The container of the segments is sampled like that of the objects, and the ETag of a download must match its listing | `swift-no-segments` |
| The same: one whose segments fill a page of Swift's listing fails every run | Swift then sends no length | The length and the ETag come from the command's own listing | `swift-no-length` |

A first version took the time from one replica of the container, and still reverted 1 of 100 objects. Swift guarantees a container update only on a quorum:
the three databases lacked 2, 6 and 74 of the 100 POSTs. Each page is now requested 16 times concurrently, and the latest entry counts. That misses such an update
with a probability of 2e-8 if Swift selects replicas at random, as it does by default. With read affinity, only the replicators' passes that the guide requires help.

Sampling several HEADs was rejected: it multiplies the requests for every key.
The listing has no time for the target of a symbolic link, so [only links are sampled](copy-reverts-swift-link-metadata-and-content-type.md).

**The resulting rules.** `ecstore copy` protects itself against replicas that are still behind:

- It lists several replicas of the container and takes the names from all of them. It ignores a replica that was created after the
  fullest one, as a replica on a replaced disk is.
- It accepts no replica of an object that is older than the object's entry in the listing. The key fails while replicas of that entry
  have the same time but different content types.
- The listing does not describe the target of a symbolic link. Each request for a link, or for an object of a container with
  `X-Versions-Enabled`, therefore costs 16 more HEAD requests.
- It verifies each segment of a large object against its MD5, and reads the whole segment even if the manifest uses only a range.
  The key fails if the manifest does not describe the bytes, as when a nested manifest was replaced or a segment is a dynamic large object.
