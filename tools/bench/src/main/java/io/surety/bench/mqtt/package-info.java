/** A fleet of homes, each with an MQTT connection of its own. */
package io.surety.bench.mqtt;
