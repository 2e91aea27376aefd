// For a production install by Yarn 1 whose lockfile has a stopped package. Yarn downloads the
// development dependencies too, which it will not install, so they are hidden from it.
'use strict'

const fs = require('fs')

const { KEEL_OWN_NODE_OPTIONS: own, KEEL_HOME: home } = process.env
const { readFile } = fs
process.env.NODE_OPTIONS = own
process.argv.push('--pure-lockfile') // or they would leave the lockfile
fs.readFile = (path, ...rest) => {
  const isProjects = typeof path === 'string' && path.endsWith('/package.json')
    && !path.includes('/node_modules/') && !path.startsWith(home)
  if (!isProjects) return readFile(path, ...rest)
  const done = rest.pop()
  return readFile(path, ...rest, (error, text) => {
    try {
      text = JSON.stringify({ ...JSON.parse(text.replace(/^\ufeff/, '')), devDependencies: undefined })
    } catch {} // Yarn says what is wrong with it, or is only copying its bytes
    done(error, text)
  })
}
