// How far each webhook has got, and what it has missed.

import { show, tableOf, toned } from "./dom.js";
import { number, span } from "./format.js";

const TONES = { running: "good", behind: "warn", failing: "bad" };

const missedTimes = ({ missed }) => span(missed.first * 1000, missed.last * 1000);

const COLUMNS = {
  webhook: (webhook) => webhook.name,
  state: (webhook) => toned(TONES[webhook.state], webhook.state),
  task: (webhook) => webhook.task,
  lag: (webhook) => `${number(webhook.lag_seconds)} s`,
  "last missed": (webhook) => (webhook.missed ? toned("bad", `${missedTimes(webhook)}, which expired unsent`) : "nothing"),
  cause: (webhook) => webhook.cause ?? "",
};

export const showWebhooks = ({ webhooks = [] }) => show("webhooks", tableOf(webhooks, COLUMNS, "No webhooks."));

/** For the top of the page. The status has a webhook's last miss for good, so once it has caught up only the table shows that. */
export const webhookProblems = ({ webhooks = [] }) =>
  webhooks
    .filter((webhook) => webhook.state !== "running")
    .flatMap((webhook) => [
      webhook.state === "failing"
        ? `Webhook ${webhook.name} is failing, ${webhook.lag_seconds} s behind: ${webhook.cause}`
        : `Webhook ${webhook.name} is ${webhook.lag_seconds} s behind.`,
      ...(webhook.missed ? [`Webhook ${webhook.name} has missed results: ${missedTimes(webhook)}.`] : []),
    ]);
