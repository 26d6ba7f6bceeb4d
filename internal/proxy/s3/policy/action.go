package policy

// Action is one permission, or a set of them.
type Action uint64

// The subject of an object action is the key, and that of a prefix action is the prefix parameter.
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
	// PutObject includes copies and multipart uploads.
	PutObject
	// PutObjectTagging is also required for an upload or a copy that sets tags.
	PutObjectTagging
	DeleteObjectTagging
	PutObjectACL
	AbortUpload
	DeleteObject
	// These take the roles of the actions without "Version" in a request with a versionId in a versioned bucket.
	GetObjectVersionTagging
	GetObjectVersionACL
	PutObjectVersionTagging
	DeleteObjectVersionTagging
	PutObjectVersionACL
	DeleteObjectVersion

	ListBucket
	ListVersions
	ListUploads
	// ReadChanges reads the change feed. No bucket policy or ACL grants it, because each reader makes a proxy wait and work.
	ReadChanges
	// PutCursor stores or deletes a cursor of the change feed.
	PutCursor
	// UseCopyRun starts a copy run or reads its token.
	UseCopyRun

	GetBucketLocation
	// ProbeBucket shows that a bucket exists.
	ProbeBucket
	GetBucketVersioning
	GetObjectLockConfiguration
	// RepeatCreateBucket is a CreateBucket that changes nothing. Some clients send one before each upload.
	RepeatCreateBucket
	// SubmitDeletions admits a DeleteObjects request, each of whose keys requires DeleteObject.
	SubmitDeletions

	GetBucketPolicy
	GetBucketCORS
	GetBucketTagging
	GetBucketLifecycle
	GetBucketACL
	// GetBucketNotification and PutBucketNotification include the settings of the change feed.
	GetBucketNotification

	PutBucketPolicy
	DeleteBucketPolicy
	PutBucketCORS
	PutBucketTagging
	PutBucketLifecycle
	PutBucketACL
	PutBucketNotification
	PutBucketVersioning
	CreateBucket
	DeleteBucket

	// ListBuckets has no bucket. Every access key has it, and sees the buckets for which it has ProbeBucket.
	ListBuckets

	// actionLimit is the first unused bit.
	actionLimit
)

// Sets of actions.
const (
	objectReadActions = GetObject | GetObjectVersion | GetObjectAttributes | GetObjectVersionAttributes | GetObjectTagging | GetObjectACL | ListParts |
		GetObjectVersionTagging | GetObjectVersionACL
	ObjectActions = objectReadActions | PutObject | PutObjectTagging | DeleteObjectTagging | PutObjectACL | AbortUpload | DeleteObject |
		PutObjectVersionTagging | DeleteObjectVersionTagging | PutObjectVersionACL | DeleteObjectVersion
	ListingActions = ListBucket | ListVersions | ListUploads | ReadChanges
	// PrefixActions apply to all keys that start with their subject.
	PrefixActions = ListingActions | PutCursor | UseCopyRun

	probeActions = GetBucketLocation | ProbeBucket | GetBucketVersioning | GetObjectLockConfiguration
	// AuxiliaryActions have no subject and no effect. Clients require them to reach objects.
	AuxiliaryActions = probeActions | RepeatCreateBucket | SubmitDeletions

	configurationReadActions = GetBucketPolicy | GetBucketCORS | GetBucketTagging | GetBucketLifecycle | GetBucketACL | GetBucketNotification
	// ReadActions are those of a read-only access key.
	ReadActions = objectReadActions | ListingActions | probeActions | configurationReadActions

	// VersionRemovingActions can remove a version or the tags of a noncurrent one, or keep a bucket from retaining versions.
	VersionRemovingActions = DeleteObjectVersion | PutObjectVersionTagging | DeleteObjectVersionTagging | PutBucketVersioning | PutBucketLifecycle | DeleteBucket

	// publicActions are those that a bucket policy may grant.
	publicActions = GetObject | GetObjectVersion | GetObjectTagging | GetObjectVersionTagging | GetObjectAttributes | GetObjectVersionAttributes |
		ListBucket | ListVersions | GetBucketLocation
)

// actionsByName maps the names that a policy may use, in lower case. A session policy cannot allow an action without a name.
var actionsByName = map[string]Action{
	"s3:getobject":                  GetObject,
	"s3:getobjectversion":           GetObjectVersion,
	"s3:getobjectattributes":        GetObjectAttributes,
	"s3:getobjectversionattributes": GetObjectVersionAttributes,
	"s3:getobjecttagging":           GetObjectTagging,
	"s3:getobjectacl":               GetObjectACL,
	"s3:listmultipartuploadparts":   ListParts,
	"s3:putobject":                  PutObject,
	"s3:putobjecttagging":           PutObjectTagging,
	"s3:deleteobjecttagging":        DeleteObjectTagging,
	"s3:putobjectacl":               PutObjectACL,
	"s3:abortmultipartupload":       AbortUpload,
	"s3:deleteobject":               DeleteObject,
	"s3:getobjectversiontagging":    GetObjectVersionTagging,
	"s3:getobjectversionacl":        GetObjectVersionACL,
	"s3:putobjectversiontagging":    PutObjectVersionTagging,
	"s3:deleteobjectversiontagging": DeleteObjectVersionTagging,
	"s3:putobjectversionacl":        PutObjectVersionACL,
	"s3:deleteobjectversion":        DeleteObjectVersion,

	"s3:listbucket":                 ListBucket,
	"s3:listbucketversions":         ListVersions,
	"s3:listbucketmultipartuploads": ListUploads,
	"s3:listenbucketnotification":   ReadChanges,
	"s3:putfeedcursor":              PutCursor,
	"s3:usecopyrun":                 UseCopyRun,

	"s3:getbucketlocation":                GetBucketLocation,
	"s3:getbucketversioning":              GetBucketVersioning,
	"s3:getbucketobjectlockconfiguration": GetObjectLockConfiguration,
	"s3:getbucketpolicy":                  GetBucketPolicy,
	"s3:getbucketcors":                    GetBucketCORS,
	"s3:getbuckettagging":                 GetBucketTagging,
	"s3:getlifecycleconfiguration":        GetBucketLifecycle,
	"s3:getbucketacl":                     GetBucketACL,
	"s3:getbucketnotification":            GetBucketNotification,

	"s3:putbucketpolicy":           PutBucketPolicy,
	"s3:deletebucketpolicy":        DeleteBucketPolicy,
	"s3:putbucketcors":             PutBucketCORS,
	"s3:putbuckettagging":          PutBucketTagging,
	"s3:putlifecycleconfiguration": PutBucketLifecycle,
	"s3:putbucketacl":              PutBucketACL,
	"s3:putbucketnotification":     PutBucketNotification,
	"s3:putbucketversioning":       PutBucketVersioning,
	"s3:createbucket":              CreateBucket | RepeatCreateBucket,
	"s3:deletebucket":              DeleteBucket,
	"s3:listallmybuckets":          ListBuckets,
}
