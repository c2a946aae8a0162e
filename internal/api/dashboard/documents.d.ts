// The parts of the documents of package admin that the page reads.
declare namespace api {
  interface Documents {
    overview: Overview;
    top: TopByDuration;
    moves: MoveList;
    topics: Topics;
    storage: RemoteStorage;
    consumers: Consumers;
  }

  interface Envelope<Content> {
    time_ms: number;
    refresh_ms: number;
    content: Content;
  }

  interface Overview {
    served_by: string;
    cluster: Cluster;
    history_error: string;
    interval_ms: number;
    points?: Point[];
    events?: Event[];
    loads?: NodeLoad[];
  }

  interface Cluster {
    cluster_id: string;
    available: boolean;
    healthy: boolean;
    balanced: boolean;
    writes: { working: boolean; summary: string };
    controller_leader: string;
    group_count: number;
    leaderless_group_count: number;
    under_replicated_group_count: number;
    reconfiguring_group_count: number;
    creating_group_count: number;
    lost_object_count?: number;
    blockers: string[];
    warnings?: string[];
    nodes: Node[];
  }

  interface Node {
    name: string;
    node_id: number;
    zone: string;
    state: string;
    live: boolean;
    replica_count: number;
    leader_count: number;
    disk_used_bytes: number;
    disk_total_bytes: number;
    problems?: string[];
  }

  interface NodeLoad {
    node_id: number;
    requests_per_second: number;
    bytes_per_second: number;
    p99_us: number;
  }

  interface Point {
    time_ms: number;
    request_count: number;
    bytes: number;
    p50_us: number;
    p99_us: number;
    p999_us: number;
    max_us: number;
    slowest_node: string;
    refused_batch_count: number;
  }

  interface Event {
    time_ms: number;
    kind: string;
    node_id: number;
    name: string;
  }

  interface TopByDuration {
    by_duration_ms: Record<number, Top | undefined>;
  }

  interface Top {
    start_ms: number;
    end_ms: number;
    total: Traffic;
    topics: Traffic[];
    partitions: Traffic[];
    users: Traffic[];
    nodes: Traffic[];
    throttled: Throttled[];
    append_count: number;
    typical_append: Stages;
    slow_append: Stages;
    slow_nodes: (Stages & { name: string; share: number })[];
  }

  interface Throttled {
    user: string;
    cause: string;
    client_id?: string;
    topic?: string;
    waiting_connections: number;
  }

  interface Traffic {
    name: string;
    partition?: number;
    appended_bytes_per_second: number;
    fetched_bytes_per_second: number;
  }

  interface Stages {
    latency_seconds: number;
    longest_stage: string;
    seconds: Record<string, number | undefined>;
  }

  interface CopyProgress {
    total_bytes: number;
    remaining_bytes: number;
    bytes_per_second: number;
    remaining_ms: number | null;
  }

  interface MoveList extends CopyProgress {
    moves: Move[];
  }

  interface Move extends CopyProgress {
    topic: string;
    partition: number;
    source: string;
    source_node_id: number;
    target: string;
    target_node_id: number;
    reason: string;
    state: string;
    blocked_reason: string;
  }

  interface Topics {
    topics: Topic[];
    partitions: Partition[];
    nodes: Record<number, { name: string; live: boolean }>;
  }

  interface Topic {
    name: string;
    state: string;
    partition_count: number;
    replica_count: number;
    retention_ms: number;
    retention_bytes: number;
  }

  interface Partition {
    topic: string;
    partition: number;
    term: number;
    leader_id: number;
    voter_ids: number[];
    learner_id: number;
    moving: boolean;
    creating: boolean;
  }

  interface RemoteUsage {
    partition_count: number;
    local_bytes: number;
    due_bytes: number;
    remote_bytes: number;
  }

  interface RemoteStorage extends RemoteUsage {
    url?: string;
    nodes: RemoteNode[];
    lost_objects: LostObject[];
  }

  interface RemoteNode extends RemoteUsage {
    name: string;
    node_id: number;
    problem: string;
  }

  interface LostObject {
    topic: string;
    partition: number;
    end_offset: number;
    cause: string;
  }

  interface Consumers {
    measured?: Required<ConsumerGroup>[];
    unmeasured?: ConsumerGroup[];
    transactions?: Transaction[];
  }

  interface Transaction {
    id: string;
    state: string;
    timeout_ms: number;
    age_ms: number | null;
  }

  interface ConsumerGroup {
    name: string;
    type: string;
    state: string;
    generation: number;
    protocol: string;
    member_count: number;
    lag?: number;
    partitions?: ConsumerPartition[];
  }

  interface ConsumerPartition {
    topic: string;
    partition: number;
    member_id: string;
    committed_offset: number | null;
    high_watermark: number | null;
    lag: number | null;
  }
}
