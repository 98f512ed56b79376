/** Reaching other nodes: identity, liveness, time, requests and leaders. */
package io.surety.mesh;
