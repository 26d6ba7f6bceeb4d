package policy

// Action is one permission, or a set of them.
type Action uint32

// The subject of an object action is the key, and that of a listing is the prefix parameter.
const (
	GetObject Action = 1 << iota
	// GetObjectVersion takes the role of GetObject in a request with a versionId.
	GetObjectVersion
	// GetObjectAttributes is required in addition to GetObject, and GetObjectVersionAttributes to GetObjectVersion.
	GetObjectAttributes
	GetObjectVersionAttributes
	GetObjectTagging
	GetObjectACL
	ListParts
	// PutObject includes multipart uploads, and changes of an object's tags and ACL.
	PutObject
	DeleteObject

	ListBucket
	ListVersions
	ListUploads
	// ReadChanges reads the change feed. No policy or ACL grants it, because each reader makes a proxy wait and work.
	ReadChanges

	GetBucketLocation
	// ProbeBucket shows that a bucket exists, and that versioning and object lock are off.
	ProbeBucket
	// RepeatCreateBucket is a CreateBucket that changes nothing. Some clients send one before each upload.
	RepeatCreateBucket
	// SubmitDeletions admits a DeleteObjects request, each of whose keys requires DeleteObject.
	SubmitDeletions

	GetBucketConfiguration
	PutBucketConfiguration
	CreateBucket
	DeleteBucket
)

// Sets of actions.
const (
	ObjectActions = GetObject | GetObjectVersion | GetObjectAttributes | GetObjectVersionAttributes |
		GetObjectTagging | GetObjectACL | ListParts | PutObject | DeleteObject
	ListingActions = ListBucket | ListVersions | ListUploads | ReadChanges
	// AuxiliaryActions have no subject and no effect. Clients require them to reach objects.
	AuxiliaryActions = GetBucketLocation | ProbeBucket | RepeatCreateBucket | SubmitDeletions
	// ReadActions are those of a read-only access key.
	ReadActions = ObjectActions&^(PutObject|DeleteObject) | ListingActions | GetBucketLocation | ProbeBucket | GetBucketConfiguration
)

// grantableActions maps the lower-case names that a policy may use.
var grantableActions = map[string]Action{
	"s3:getobject": GetObject, "s3:getobjectversion": GetObjectVersion, "s3:getobjecttagging": GetObjectTagging,
	"s3:getobjectattributes": GetObjectAttributes, "s3:getobjectversionattributes": GetObjectVersionAttributes,
	"s3:listbucket": ListBucket, "s3:listbucketversions": ListVersions, "s3:getbucketlocation": GetBucketLocation,
}
