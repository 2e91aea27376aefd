// What to paste so that each tool installs through this gateway. A step with the token replaces the earlier token.

import { make } from "./dom.js";
import { iso, utc } from "./format.js";
import { card, choice, toPaste } from "./pieces.js";
import { granted, readingToken } from "./provider.js";

const RUN = "Run:";

/** By tool, each step's instruction and its text. */
function steps(token) {
  const { origin, host, protocol } = location;
  const withLogin = `${protocol}//me:${token}@${host}`;
  return {
    pip: [[RUN, `pip config set --user global.index-url ${withLogin}/pypi/simple/`]],
    uv: [["Put this in ~/.config/uv/uv.toml, or on Windows in %APPDATA%\\uv\\uv.toml:", `[[index]]\nurl = "${withLogin}/pypi/simple/"\ndefault = true`]],
    npm: [["Run this, which also covers pnpm:", `npm config set registry ${origin}/npm/\nnpm config set //${host}/npm/:_authToken ${token}`]],
    Maven: [["Put this in ~/.m2/settings.xml:", `<settings>
  <mirrors>
    <mirror><id>keel</id><mirrorOf>*</mirrorOf><url>${origin}/maven/</url></mirror>
  </mirrors>
  <servers>
    <server><id>keel</id><username>me</username><password>${token}</password></server>
  </servers>
</settings>`]],
    Cargo: [
      ["Put this in ~/.cargo/config.toml, once:", `[source.crates-io]\nreplace-with = "keel"\n\n[registries.keel]\nindex = "sparse+${origin}/cargo/"\ncredential-provider = "cargo:token"`],
      [RUN, `echo ${token}| cargo login --registry keel`],
    ],
    Go: [["Run this, and name your company's own modules in GONOSUMDB:", `go env -w GOPROXY=${withLogin}/golang`]],
    Docker: [[`Run this, and then pull ${host}/NAME:TAG:`, `echo ${token}| docker login ${host} --username me --password-stdin`]],
  };
}

export async function settingsView(tool, token) {
  const all = steps(await readingToken(token));
  const grant = granted();
  const name = Object.hasOwn(all, tool) ? tool : "pip";
  const step = ([instruction, text]) => make("div.step", make("p", instruction), toPaste(text));
  return [
    card(
      "settings", "Set up your tools",
      make("p", "These settings have a form of your token that can only read."),
      grant && make("p.expiry", "It ends at ", utc(iso(grant.expires)), ", or when you sign out. Then sign in, and paste them again."),
      make("div.choices", Object.keys(all).map((it) => choice(it, it === name, { settings: it }))),
      make("div", { "data-key": name }, all[name].map(step)),
    ),
    grant?.scopes.includes("publish") && card(
      "publishing", "Publishing",
      make("details", make("summary", "Show the token that can also publish"), toPaste(token)),
    ),
  ];
}
