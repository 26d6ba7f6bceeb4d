package history

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// CountNewerVersions returns how many noncurrent versions of headKey a listing now has above id, or maxCount if that is lower.
// It reads only the partition of headKey.
func CountNewerVersions(reader Reader, headKey string, id protocol.HistoryID, maxCount int64) (count int64, _ error) {
	if maxCount == 0 {
		return 0, nil
	}
	lister := versionLister{yield: func(version Version, _ error) bool {
		isNewer := version.Info.GetEnvelope().HistoryID.Compare(id) > 0
		if isNewer && (!version.IsLatest || mutation.IsDisabled("a count of newer versions omits the current one")) {
			count++
		}
		return isNewer && count < maxCount
	}}
	lister.entries = cursor{lister: reader, request: object.ListRequest{
		Prefix: object.FormatEntryPrefix(headKey), Limit: int(maxCount) + minEntryPageSize, IncludesHidden: true,
		ReduceHeaders: func(string) string { return "" },
	}}
	err := lister.resumeKey(reader, &ListRequest{ListRequest: object.ListRequest{StartAfter: headKey}, AfterID: &maxID})
	if err == errStopped {
		err = nil
	}
	return count, err
}
