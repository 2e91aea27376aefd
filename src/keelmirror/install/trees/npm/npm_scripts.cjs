// The end of `npm ci`, for a tree that keel has laid: `node npm_scripts.cjs NPM ORDER ci OPTIONS...`
//
// npm itself starts, reads its settings and reports errors. Only the body of its command is
// replaced, by the calls to its libraries that follow the unpacking. Should that replacement ever
// have no effect, a whole `npm ci` runs.
'use strict'

const fs = require('node:fs')
const { createRequire, enableCompileCache } = require('node:module')
const { join } = require('node:path')

const [folder, orderFile] = process.argv.splice(2, 2)
const { places, events, hidden } = orderFile
  ? JSON.parse(fs.readFileSync(orderFile, 'utf8'))
  : { places: [], events: ['preinstall'], hidden: { packages: {} } } // before there is a tree
const ofNpm = createRequire(join(folder, 'package.json'))
const POLICY = join(folder, 'lib/utils/resolve-allow-scripts.js') // from npm 11.16 on
enableCompileCache?.()

async function buildPackages (npm) {
  const Arborist = ofNpm('@npmcli/arborist')
  const allowScripts = fs.existsSync(POLICY) ? (await ofNpm(POLICY)(npm)).policy : undefined
  const options = { packageLock: true, save: false, ignoreExtension: true, allowScripts }
  const arborist = new Arborist({ ...npm.flatOptions, ...options, path: npm.prefix })
  const tree = await arborist.loadVirtual()
  const nodes = places.map(place => tree.inventory.get(place))
  for (const node of tree.inventory.values()) {
    node.inert ||= Boolean(node.location) && !hidden.packages[node.location]
  }
  try {
    await arborist.rebuild({ nodes, handleOptionalFailure: true })
  } catch (error) { // no unbuilt package stays
    nodes.filter(it => !it.isLink).forEach(it => arborist[Symbol.for('addNodeToTrashList')](it))
    throw error
  } finally {
    for (const path of arborist[Symbol.for('trashList')]) {
      if (path.startsWith(npm.prefix) && path.includes('/node_modules/', npm.prefix.length)) {
        fs.rmSync(path, { recursive: true, force: true })
      }
    }
  }
  for (const node of nodes.filter(it => it.hasInstallScript && !it.isLink)) {
    hidden.packages[node.location].hasInstallScript = true // as for a binding.gyp
  }
  for (const place of arborist[Symbol.for('trashList')].size ? Object.keys(hidden.packages) : []) {
    if (!fs.existsSync(join(npm.prefix, place))) delete hidden.packages[place]
  }
}

ofNpm('./lib/commands/ci.js').prototype.exec = async function () {
  const { npm } = this
  if (orderFile) fs.rmSync(orderFile)
  if (places.length) {
    await buildPackages(npm)
  }
  if (Object.keys(hidden.packages).length) {
    const text = `${JSON.stringify(hidden, null, 2)}\n`
    fs.writeFileSync(join(npm.prefix, 'node_modules/.package-lock.json'), text)
  }
  const scriptShell = npm.config.get('script-shell') || undefined
  for (const event of events) {
    const run = ofNpm('@npmcli/run-script')
    await run({ path: npm.prefix, args: [], scriptShell, stdio: 'inherit', event })
  }
}

process.argv[1] = join(folder, 'bin/npm-cli.js')
ofNpm('./lib/cli.js')(process)
