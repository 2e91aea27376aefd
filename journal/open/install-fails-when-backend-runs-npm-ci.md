# install-fails-when-backend-runs-npm-ci

The backend empties `node_modules` between the commit and npm's scripts, and keel keeps their list there.
0.6.0 has it too.

The tester [who found it](../bugs/install-fails-when-backend-runs-npm-ci.md) proposed to run the JavaScript tree's scripts first, or to keep that list outside the tree. That was not tried.
