package faults

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster"
)

// The store's documented tolerances, which the schedules and the refusal rules rely on.
const (
	serversPerKey      = 14
	maxImpairedServers = 4
	maxDataLosses      = 2
)

// resolveTargets returns script with each fault's selection replaced by IDs. No
// process gets two faults at once.
func resolveTargets(script []Fault, cluster *clusterfile.Cluster, random *rand.Rand) ([]Fault, error) {
	script = slices.Clone(script)
	for index := range script {
		current := &script[index]
		busy := map[string]bool{}
		for otherIndex := range script {
			if otherIndex != index && current.overlaps(&script[otherIndex]) {
				for _, id := range script[otherIndex].IDs {
					busy[id] = true
				}
			}
		}
		var err error
		if current.ServerCount > 0 {
			current.IDs, err = chooseSubset(random, listIdleIDs(cluster, current.Role, busy), current.ServerCount, "servers")
		} else if current.RackCount > 0 {
			current.IDs, err = chooseRackMembers(random, cluster, current.RackCount, busy)
		}
		for _, id := range current.IDs {
			if busy[id] {
				err = fmt.Errorf("process %s has another fault at that time", id)
			}
			busy[id] = true
		}
		if err != nil {
			return nil, fmt.Errorf("%s fault at %s: %w", current.Kind, current.At, err)
		}
	}
	return script, nil
}

func listIdleIDs(cluster *clusterfile.Cluster, role string, busy map[string]bool) []string {
	var ids []string
	for _, process := range cluster.FilterByRole(role) {
		if !busy[process.ID] {
			ids = append(ids, process.ID)
		}
	}
	return ids
}

func chooseSubset(random *rand.Rand, candidates []string, count int, fieldName string) ([]string, error) {
	if count > len(candidates) {
		return nil, fmt.Errorf("%s=%d exceeds the %d without another fault", fieldName, count, len(candidates))
	}
	return shuffleIDs(random, candidates)[:count], nil
}

func shuffleIDs(random *rand.Rand, ids []string) []string {
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func chooseRackMembers(random *rand.Rand, cluster *clusterfile.Cluster, rackCount int, busy map[string]bool) ([]string, error) {
	members, err := devcluster.ReadRacks(cluster)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(members, func(_ string, ids []string) bool {
		return slices.ContainsFunc(ids, func(id string) bool { return busy[id] })
	})
	racks, err := chooseSubset(random, slices.Sorted(maps.Keys(members)), rackCount, "racks")
	var ids []string
	for _, rack := range racks {
		ids = append(ids, members[rack]...)
	}
	return ids, err
}

// The random mode runs episodes one after another and lets the cluster recover
// in between. The limits on data loss thus hold if they hold within an episode.
const (
	maxEpisodeOffset = 4 * time.Second
	maxFaultDuration = 8 * time.Second
)

// generateEpisode returns overlapping faults on distinct processes, all with
// IDs. Most episodes impair at most maxImpairedServers storage processes, and
// at most maxDataLosses disks lose data. One in six impairs more, and loses no data.
func generateEpisode(cluster *clusterfile.Cluster, enabledKinds []Kind, random *rand.Rand) []Fault {
	servers := shuffleIDs(random, listIdleIDs(cluster, clusterfile.RoleStorage, nil))
	serverCount, dataLossBudget := 1+random.IntN(maxImpairedServers), maxDataLosses
	for _, process := range cluster.FilterByRole(clusterfile.RoleStorage) {
		dataLossBudget = min(dataLossBudget, maxDataLosses/len(process.ListServers()))
	}
	if random.IntN(6) == 0 {
		serverCount, dataLossBudget = maxImpairedServers+1+random.IntN(max(len(servers)/12, 6)), 0
	}
	var episode []Fault
	for servers = servers[:min(serverCount, len(servers))]; len(servers) > 0; {
		candidates := slices.DeleteFunc(slices.Clone(enabledKinds), func(kind Kind) bool {
			return kind == Skew || (kind.losesData() && dataLossBudget == 0)
		})
		if len(candidates) == 0 {
			break
		}
		kind, groupSize := candidates[random.IntN(len(candidates))], 1+random.IntN(len(servers))
		if kind.losesData() {
			groupSize = min(groupSize, dataLossBudget)
			dataLossBudget -= groupSize
		}
		episode = append(episode, generateFault(kind, servers[:groupSize], cluster, random))
		servers = servers[groupSize:]
	}
	proxies := shuffleIDs(random, listIdleIDs(cluster, clusterfile.RoleProxy, nil))
	controls := shuffleIDs(random, listIdleIDs(cluster, clusterfile.RoleControl, nil))
	addSometimes := func(kind Kind, ids []string) {
		if len(ids) > 0 && slices.Contains(enabledKinds, kind) && random.IntN(4) == 0 {
			episode = append(episode, generateFault(kind, ids, cluster, random))
		}
	}
	if len(proxies) > 0 {
		addSometimes(Skew, proxies[:1])
		addSometimes(Kill, proxies[1:min(2, len(proxies))])
	}
	addSometimes(Kill, controls[:random.IntN(len(controls)+1)])
	return episode
}

func generateFault(kind Kind, ids []string, cluster *clusterfile.Cluster, random *rand.Rand) Fault {
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Truncate(time.Millisecond)
	}
	generated := newFault(kind)
	generated.IDs, generated.At, generated.Duration = ids, drawDuration(maxEpisodeOffset), drawDuration(maxFaultDuration)
	generated.Delay = []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second}[random.IntN(3)]
	generated.ClockSkew = []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, 5 * time.Minute, 24 * time.Hour}[random.IntN(5)]
	generated.Direction = []string{directionBoth, directionInbound, directionOutbound}[random.IntN(3)]
	if proxies := listIdleIDs(cluster, clusterfile.RoleProxy, nil); len(proxies) > 0 && random.IntN(2) == 0 {
		generated.Peers = shuffleIDs(random, proxies)[:1] // the proxies then disagree on who is reachable
	}
	return generated
}
