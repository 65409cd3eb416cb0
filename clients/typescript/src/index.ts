export type { ConnectionState } from './connection.ts';
export { LanternError } from './error.ts';
export type { FeedEvent, FeedOptions } from './feed.ts';
export type { FollowOptions } from './follow.ts';
export type { Member, Roster } from './frames.ts';
export { Lantern, type LanternOptions, type Status } from './lantern.ts';
export type { JoinOptions, Membership } from './presence.ts';
export type { Receipt } from './publish/backlog.ts';
export { Publisher, type PublisherOptions, type PublishOptions } from './publish/publisher.ts';
export type { Revoked } from './publish/revoker.ts';
export type { Snapshot } from './snapshot.ts';
export type { SocketClass } from './socket.ts';
export type {
  LanternEvent,
  Position,
  Reset,
  SubscribeOptions,
  Subscription,
  TopicState,
} from './subscription.ts';
export type { Token } from './tokens.ts';
export type { NoValue, WatchOptions } from './watch.ts';
