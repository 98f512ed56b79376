/** The replicated sessions of MQTT clients. */
package io.surety.cluster.sessions;
