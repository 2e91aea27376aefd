"""Writes two releases of a made-up package, tinypad, into `dist` of the working folder."""

import zipfile
from pathlib import Path


def write_wheel(version: str) -> None:
    info = f"tinypad-{version}.dist-info"
    files = {
        "tinypad.py": f"print('tinypad {version} runs')\n",
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: tinypad\nVersion: {version}\n",
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        f"{info}/RECORD": "",
    }
    Path("dist").mkdir(exist_ok=True)
    with zipfile.ZipFile(f"dist/tinypad-{version}-py3-none-any.whl", "w") as wheel:
        for name, text in files.items():
            wheel.writestr(name, text)


if __name__ == "__main__":
    write_wheel("1.0")
    write_wheel("1.1")
