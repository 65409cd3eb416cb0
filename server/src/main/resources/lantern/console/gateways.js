// A region's gateways, as its replicas know them and as `lantern dev` does.

import { duration, plural } from './format.js';

/** @import { GatewayState, GatewayView, Process } from './api.js' */

/**
 * @typedef {object} Gateway
 * @property {string} id its name under `lantern dev`, and otherwise its admin address
 * @property {GatewayView['standing'] | 'stopped' | 'unknown'} health
 * @property {string} [replica] the one that it uses, or used last
 * @property {GatewayState} [state]
 */

/** The name that `lantern dev` has for an address, if any. @type {(address: string, processes: Process[]) => string} */
export const nameOf = (address, processes) =>
  processes.find(({ admin }) => admin === `http://${address}`)?.id ?? address;

/**
 * @param {GatewayView[]} views
 * @param {Process[]} processes the region's, under `lantern dev`
 * @returns {Gateway[]}
 */
export function gatewaysOf(views, processes) {
  /** @type {Map<string, Gateway>} */
  const found = new Map();
  for (const { id, state, gateway } of processes) {
    if (gateway) found.set(id, { id, health: state === 'down' ? 'stopped' : 'unknown' });
  }
  for (const { standing, replica, state } of views) {
    const id = nameOf(state.gateway, processes);
    found.set(id, { id, health: standing, replica, state });
  }
  return [...found.values()];
}

/** @param {Gateway} gateway */
export const gatewayDuties = ({ health, state }) =>
  health === 'ready' && state ? connections(state) : health;

/** @param {Gateway} gateway */
export function gatewayFacts({ health, replica, state }) {
  if (!state) return [health === 'stopped' ? health : 'no replica has word of it'];
  if (health === 'lost') {
    return [
      `lost ${duration(state.gone_ms)} ago`,
      `it had ${connections(state)}, and used ${replica}`,
      `admin port ${state.gateway}`,
    ];
  }
  return [
    health,
    `uses ${replica}`,
    `${connections(state)}, ${plural(state.clients.subscriptions, 'subscription')}`,
    `follows ${plural(state.topics, 'topic')}`,
    `up ${duration(state.uptime_ms)}, version ${state.version}`,
    `admin port ${state.gateway}`,
  ];
}

/** @param {GatewayState} state */
const connections = ({ clients }) => plural(clients.connections, 'connection');
