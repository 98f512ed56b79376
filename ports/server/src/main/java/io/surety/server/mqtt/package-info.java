/** Takes readings from devices over MQTT 5 and 3.1.1. It is not a broker: nothing is passed on but rejections. */
package io.surety.server.mqtt;
