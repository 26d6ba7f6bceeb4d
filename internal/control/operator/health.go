package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/control/usage"
	"ecstore/internal/placement"
)

// HealthQuery selects the optional parts of a HealthAnswer.
type HealthQuery struct {
	// Stop asks whether these servers can stop, with MaxUnavailable as in health.Cluster.CheckStop.
	Stop           *health.Selection `json:"stop,omitempty"`
	MaxUnavailable int               `json:"max_unavailable,omitempty"`
	// Destroy asks instead whether their disks can be destroyed.
	Destroy *health.Selection `json:"destroy,omitempty"`
	// WithControlPlane adds the members, their alarms, the upgrade and the failure domains to Status.
	WithControlPlane bool `json:"with_control_plane,omitempty"`
	// WithProxies makes the proxies ping the storage servers too.
	WithProxies    bool `json:"with_proxies,omitempty"`
	WithMembership bool `json:"with_membership,omitempty"`
	// WithBlockingReason is for commands that wait.
	WithBlockingReason bool `json:"with_obstacle,omitempty"`
	WithPartitions     bool `json:"with_partitions,omitempty"`
	// WithUsage replaces the rest of the answer by Usage.
	WithUsage bool `json:"with_usage,omitempty"`
}

// HealthAnswer stems from probes that were sent after its query arrived.
type HealthAnswer struct {
	Status ClusterStatus `json:"status"`
	Nodes  []health.Node `json:"nodes"`
	// Refusal is empty if the servers that the query selects can be stopped or destroyed.
	Refusal       string `json:"refusal,omitempty"`
	SelectedCount int    `json:"selected_count,omitempty"`
	// RemainingSlots is the result of health.Cluster.CountRemainingSlots.
	RemainingSlots int `json:"remaining_slots,omitempty"`
	// BlockingReason, if not empty, is why the cluster cannot finish its work without an operator.
	BlockingReason string             `json:"obstacle,omitempty"`
	Partitions     []health.Partition `json:"partitions,omitempty"`
	EncodedMap     []byte             `json:"encoded_map,omitempty"`
	Usage          *usage.Report      `json:"usage,omitempty"`
}

// ClusterStatus is the output of `ecstore status`.
type ClusterStatus struct {
	Health     health.State     `json:"health"`
	Problems   []health.Problem `json:"problems"`
	ClusterID  string           `json:"cluster_id"`
	MapVersion uint64           `json:"map_version"`
	health.Summary
	Settings *control.Settings `json:"settings"`

	// Proxies is nil below cluster version 4, and unless the query has both WithProxies and WithControlPlane.
	Proxies          *ProxyStatus               `json:"proxies,omitempty"`
	ControlMembers   []Member                   `json:"control_members"`
	Upgrade          UpgradeStatus              `json:"upgrade"`
	DomainTolerances placement.DomainTolerances `json:"domain_tolerances"`
}

// AnswerHealthQuery probes the storage servers from this process.
func (o *Operator) AnswerHealthQuery(ctx context.Context, prober *Prober, query HealthQuery) (*HealthAnswer, error) {
	// In this order, a vote that is published between the two reads appears in at least one.
	pending, err := ReadPendingVotes(ctx, o.DB.Database)
	if err != nil {
		return nil, err
	}
	m, err := o.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	answer := &HealthAnswer{Status: ClusterStatus{ClusterID: m.ClusterID, MapVersion: m.Version}}
	if query.WithUsage {
		answer.Usage, err = CollectUsage(ctx, o.DB, prober, m)
		return answer, err
	}
	status := &answer.Status
	if status.Settings, err = o.ReadSettings(ctx); err != nil {
		return nil, err
	}
	var proxyAnswers []control.ReachabilityAnswer
	var proxyQuery errgroup.Group
	if query.WithProxies {
		proxyQuery.Go(func() (err error) {
			proxyAnswers, err = queryProxies(ctx, o.DB.Database)
			return err
		})
	}
	probes := prober.probeServers(ctx, m)
	// During the space alarm, which the status reports, the proxies cannot be asked.
	proxyError := proxyQuery.Wait()
	if proxyError != nil && (query.Stop != nil || !errors.Is(proxyError, rpctypes.ErrNoSpace)) {
		return nil, proxyError
	}
	var proxies []health.ProxyReport
	for _, proxyAnswer := range proxyAnswers {
		proxies = append(proxies, proxyAnswer.ProxyReport)
	}
	cluster := health.Assess(m, probes, proxies...)
	cluster.ApplyPendingEpochs(pending.ListSuccessors(m))
	answer.Nodes, status.Summary = cluster.Nodes, cluster.Summarize()
	status.Health, status.Problems = status.GetState(), cluster.ListProblems(&status.Summary)
	status.reportOutdatedMaps(cluster, prober.MapHistory.getRequiredVersion(m.Version))
	if status.Settings.DeadServerTimeout > 0 && cluster.IsReplacementSuspended() {
		status.Problems = append(status.Problems, health.Problem{Code: "replacement-suspended",
			Message: "automatic replacement is suspended, because so many servers are down that an outage is likelier than a loss: start them, or run `ecstore node replace` on those that are lost"})
	}
	if query.WithProxies && query.WithControlPlane && proxyError == nil && m.ClusterVersion >= format.Version4 {
		status.describeProxies(proxyAnswers)
	}
	var errUnconfirmed error
	if status.Settings.MembershipPaused {
		// A holder that has not confirmed m may have a newer map, which gives slots to other servers.
		errUnconfirmed = checkMapVersions(cluster.Nodes, m, m.Version, false)
		if errUnconfirmed != nil {
			for index := range cluster.Nodes {
				cluster.Nodes[index].SafeToDestroy = false
			}
		}
		status.Problems = append(status.Problems, health.Problem{Code: "membership-paused", Message: control.ErrMembershipPaused.Error()})
	}
	if selection := cmp.Or(query.Stop, query.Destroy); selection != nil {
		selected, err := selection.FindNodes(m)
		if err != nil {
			return nil, err
		}
		answer.SelectedCount = len(selected)
		if errUnconfirmed != nil {
			err = fmt.Errorf("the map may be outdated until `ecstore control resume`: %w", errUnconfirmed)
		} else if query.Stop != nil {
			err = cluster.CheckStop(selected, query.MaxUnavailable)
		} else {
			err = cluster.CheckDestroy(selected)
		}
		if err != nil {
			answer.Refusal = err.Error()
		}
	}
	if query.WithMembership {
		answer.RemainingSlots, answer.BlockingReason = cluster.CountRemainingSlots()
	}
	if query.WithBlockingReason {
		answer.BlockingReason = cmp.Or(prober.describeLoss(ctx, cluster), answer.BlockingReason)
	}
	if query.WithPartitions {
		answer.Partitions, answer.EncodedMap = cluster.Partitions, m.Encode()
	}
	if query.WithControlPlane {
		status.DomainTolerances = m.GetDomainTolerances()
		err = o.describeControlPlane(ctx, status)
	}
	return answer, err
}

// describeControlPlane adds to status, and lowers its health if the control plane is impaired.
func (o *Operator) describeControlPlane(ctx context.Context, status *ClusterStatus) (err error) {
	if status.Upgrade, err = o.ReadUpgradeStatus(ctx); err != nil {
		return err
	}
	if status.ControlMembers, err = o.ListMembers(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	alarms, err := o.Etcd.AlarmList(ctx)
	if err != nil {
		return o.WrapError(err)
	}
	problemCount := len(status.Problems)
	for _, member := range status.ControlMembers {
		if !member.Reachable {
			status.Problems = append(status.Problems, health.Problem{Code: "control-member-down", Message: "control member " + cmp.Or(member.Name, member.PeerAddress) + " does not answer, or is cut off from the others"})
		}
	}
	if count := len(status.ControlMembers); count%2 == 0 {
		message := fmt.Sprintf("the control plane has %d members, and tolerates no more failures than with %d: run `ecstore control member add`, and start that member with the current release", count, count-1)
		status.Problems = append(status.Problems, health.Problem{Code: "control-member-missing", Message: message})
	}
	for _, alarm := range alarms.Alarms {
		message := fmt.Sprintf("the control plane refuses changes: member %x has raised etcd's alarm %s", alarm.MemberID, alarm.Alarm)
		status.Problems = append(status.Problems, health.Problem{Code: "control-alarm", Message: message})
	}
	if len(status.Problems) > problemCount && status.Health == health.StateOK {
		status.Health = health.StateDegraded
	}
	return nil
}

// queryProxies returns the reports of pings that began after the call. A proxy that does not answer
// in time is not awaited again until it has answered.
func queryProxies(ctx context.Context, d control.Database) ([]control.ReachabilityAnswer, error) {
	request, err := d.Commit(ctx, nil, clientv3.OpPut(control.ReachabilityRequestKey, ""))
	if err != nil {
		return nil, err
	}
	latest := map[string]control.ReachabilityAnswer{}
	err = d.WaitForProxies(ctx, control.ReachabilityAnswerPrefix, "a request to ping the storage servers", func(entry *mvccpb.KeyValue) bool {
		answer, err := control.DecodeJSON[control.ReachabilityAnswer](entry.Key, entry.Value)
		if err != nil || answer.RequestRevision < request.Header.Revision {
			return false
		}
		latest[string(entry.Key)] = *answer
		return true
	})
	return slices.Collect(maps.Values(latest)), err
}
