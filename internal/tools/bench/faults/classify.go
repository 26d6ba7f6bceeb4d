package faults

import (
	"math"
	"slices"
	"time"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/clusterfile"
)

// Reason tells why a refusal is permitted.
type Reason string

// The reasons, in the order in which they are tried.
const (
	// ReasonEndpointDown: the request went to a proxy that was stopped, paused or starting.
	ReasonEndpointDown Reason = "endpoint_down"
	// ReasonTooFewAvailable: more than 4 of the key's servers were unavailable at once.
	ReasonTooFewAvailable Reason = "more_than_4_unavailable"
	// ReasonTooFewRecovered: more than 4 were unavailable or still lacked
	// fragments, and at least one of them was unavailable, no voter or short of lost data.
	ReasonTooFewRecovered Reason = "more_than_4_unavailable_or_recovering"
	// ReasonFaultTransition: a fault on one of the key's servers began or ended during the request.
	ReasonFaultTransition Reason = "fault_began_or_ended"
	// ReasonBacklog: the request was shed from the backlog that one of the first three reasons left.
	ReasonBacklog Reason = "backlog_after_outage"
	// ReasonUndecided: another conditional change can have outbid this one, and further changes have hidden the winner.
	ReasonUndecided Reason = "conditional_race"
	// ReasonUnsettled: a conditional change followed a PUT or DELETE of its key that had failed or was still running.
	ReasonUnsettled Reason = "unfinished_earlier_change"
	// ReasonNotPermitted: no rule applies.
	ReasonNotPermitted Reason = "not_permitted"
)

const (
	// stallDelay is the lag from which a server counts as unavailable.
	stallDelay = time.Second
	// signalSlack covers the time that a process needs to act on a signal.
	signalSlack = Instant(50 * time.Millisecond)
	// backlogLateness is the schedule lateness that shows a backlog in the generator.
	backlogLateness = 50 * time.Millisecond
	never           = Instant(math.MaxInt64)
)

type interval struct{ start, end Instant }

func (a interval) overlaps(b interval) bool { return a.start <= b.end && b.start <= a.end }

func (a interval) contains(instant Instant) bool { return a.start <= instant && instant <= a.end }

// getUnavailability returns the time in which the process could not serve every request.
func (e *Event) getUnavailability() interval { return interval{e.Began, e.Available + signalSlack} }

// getImpairment extends the unavailability to full redundancy.
func (e *Event) getImpairment() interval {
	if e.Error != "" {
		return interval{e.Began, never}
	}
	return interval{e.Began, max(e.Available+signalSlack, e.Redundant, e.impairedUntil)}
}

// getDegradation returns the time in which a server lacked its vote or data that it had acknowledged.
func (e *Event) getDegradation() interval {
	if e.Kind.losesData() {
		return e.getImpairment()
	}
	return interval{e.Began, max(e.Available+signalSlack, e.Voter)}
}

func (e *Event) changesDuring(request interval) bool {
	return request.overlaps(interval{e.Began, e.Applied + signalSlack}) || request.overlaps(interval{e.Ending, e.Available + signalSlack})
}

// classifier decides from the fault timeline which refusals are permitted.
type classifier struct {
	events []*Event
	// origin is the start of the measured load on the history's clock.
	origin  time.Duration
	timeout time.Duration
	// endpointProcesses holds the process ID behind each endpoint.
	endpointProcesses []string
	// serverProcesses holds the process ID of each storage server, and listKeyServers returns those of one key.
	// It is nil if every key uses every server.
	serverProcesses []string
	listKeyServers  func(key uint32) []string
}

func (c *classifier) classifyRefusal(operation *history.Operation) Reason {
	if operation.Outcome == history.UnexpectedStatus {
		return ReasonNotPermitted // a refusal must be a 503
	}
	request := interval{Instant(operation.Start - c.origin), Instant(operation.End - c.origin)}
	if operation.Outcome != history.Dropped {
		if reason := c.classifyRequest(operation, request); reason != ReasonNotPermitted {
			return reason
		}
	}
	if (operation.Outcome == history.Refused || operation.Outcome == history.Dropped) && isLate(operation) && c.followsOutage(operation) {
		return ReasonBacklog
	}
	return ReasonNotPermitted
}

func isLate(operation *history.Operation) bool {
	return operation.Start-operation.GetScheduledTime() > backlogLateness
}

// followsOutage reports whether there was an outage between one timeout before the scheduled time of operation and its end.
func (c *classifier) followsOutage(operation *history.Operation) bool {
	recent := interval{Instant(operation.GetScheduledTime() - c.timeout - c.origin), Instant(operation.End - c.origin)}
	return slices.ContainsFunc(c.endpointProcesses, func(id string) bool { return c.isUnavailable(id, recent) }) ||
		exceedsTolerance(c.listStorageEvents(recent, c.serverProcesses), c.serverProcesses, recent, (*Event).getImpairment)
}

func (c *classifier) classifyRequest(operation *history.Operation, request interval) Reason {
	isDown := func(id string) bool { return c.isUnavailable(id, request) }
	if operation.Outcome == history.Unreachable {
		if slices.ContainsFunc(c.endpointProcesses, func(id string) bool { return !isDown(id) }) {
			return ReasonNotPermitted
		}
		return ReasonEndpointDown
	}
	if isDown(c.endpointProcesses[operation.Endpoint]) {
		return ReasonEndpointDown
	}
	keyServers := c.serverProcesses
	if c.listKeyServers != nil {
		keyServers = c.listKeyServers(operation.Key)
	}
	events := c.listStorageEvents(request, keyServers)
	switch {
	case exceedsTolerance(events, keyServers, request, (*Event).getUnavailability):
		return ReasonTooFewAvailable
	case exceedsTolerance(events, keyServers, request, (*Event).getImpairment) &&
		slices.ContainsFunc(events, func(event *Event) bool { return event.getDegradation().overlaps(request) }):
		return ReasonTooFewRecovered
	case slices.ContainsFunc(events, func(event *Event) bool { return event.changesDuring(request) }):
		return ReasonFaultTransition
	default:
		return ReasonNotPermitted
	}
}

// isUnavailable reports whether process id was stopped, paused or starting at some time in window.
func (c *classifier) isUnavailable(id string, window interval) bool {
	return slices.ContainsFunc(c.events, func(event *Event) bool {
		return event.Process == id && !event.isTolerable && event.getUnavailability().overlaps(window)
	})
}

// listStorageEvents returns the events that impair one of servers in window.
func (c *classifier) listStorageEvents(window interval, servers []string) []*Event {
	var events []*Event
	for _, event := range c.events {
		if event.getImpairment().overlaps(window) && event.Role == clusterfile.RoleStorage && !event.isTolerable &&
			slices.Contains(servers, event.Process) {
			events = append(events, event)
		}
	}
	return events
}

// exceedsTolerance reports whether the intervals of more than maxImpairedServers
// of servers share an instant of window. The count peaks where an interval starts.
func exceedsTolerance(events []*Event, servers []string, window interval, getInterval func(*Event) interval) bool {
	for _, candidate := range events {
		instant, impairedCount := max(getInterval(candidate).start, window.start), 0
		for _, process := range servers {
			if slices.ContainsFunc(events, func(event *Event) bool { return event.Process == process && getInterval(event).contains(instant) }) {
				impairedCount++
				if impairedCount > maxImpairedServers {
					return true
				}
			}
		}
	}
	return false
}
