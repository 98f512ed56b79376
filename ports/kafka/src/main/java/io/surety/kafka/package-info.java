/** Kafka Connect plugins. They run in a Connect worker, never in a node. */
package io.surety.kafka;
